// Scanning a QR code from within the page. Its text is never opened as an address.

import decodeQR from "qr/decode.js";
import { attempt } from "../crypto/bytes.ts";
import { actions, show } from "../member/screen.ts";
import { t } from "../member/text.ts";
import { button, h, note } from "../ui/dom.ts";

const BETWEEN_FRAMES_MS = 100;
const CAMERA = { facingMode: "environment", width: { ideal: 1280 } };

/** Calls `found` with the text of the first code that it sees, or `back` if the member gives up. */
export async function scan(found: (text: string) => void, back: () => void): Promise<void> {
  const left = new AbortController();
  const leave = () => {
    left.abort();
    back();
  };
  const screen = (content: () => Node) =>
    show(() => ({
      title: t("scan.title"),
      back: leave,
      body: [content(), actions(button("plain", t("back"), leave))],
    }));
  const video = h("video", { class: "camera", playsinline: true, "aria-hidden": "true" });
  video.muted = true;
  screen(() => h("div", {}, h("p", { class: "lead" }, t("scan.lead")), video));

  let stream: MediaStream | undefined;
  try {
    video.srcObject = stream = await navigator.mediaDevices.getUserMedia({ video: CAMERA });
    for (; !left.signal.aborted; await new Promise((next) => setTimeout(next, BETWEEN_FRAMES_MS))) {
      // Redrawing the screen in another language pauses the video.
      if (video.paused) await video.play();
      const text = readFrame(video);
      if (text) return found(text);
    }
  } catch {
    if (!left.signal.aborted) screen(() => note("warn", t("scan.noCamera")));
  } finally {
    stream?.getTracks().forEach((track) => track.stop());
  }
}

function readFrame(video: HTMLVideoElement): string | undefined {
  const { videoWidth: width, videoHeight: height } = video;
  const canvas = h("canvas", { width, height }).getContext("2d", { willReadFrequently: true })!;
  return attempt(() => {
    canvas.drawImage(video, 0, 0);
    return decodeQR(canvas.getImageData(0, 0, width, height));
  });
}
