#!/usr/bin/env python3
"""What a record consists of, in bytes a ballot, and what a general compressor would make of its plaintexts.

    bench/record_size.py --bin target/release -n 20000

It plays one round with 14 questions and comments apart, and follows the answers with `parmix verify --answers`.
The lab's own comments repeat a few phrases, which would flatter a compressor. So each comment is replaced by a
sentence of this repository's documents, and none is used twice until they run out. It needs `zstd` and `xz`.
"""

import argparse
import json
import random
import re
import struct
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
COMMENT_BYTES = 140
MOTIONS = 12
PADDING = b"\xff" * 31 + b"\0"
STATEMENT, OFFER = 1, 3
SHUFFLE, OUTPUT = 0, 2


def sentences():
    text = " ".join(path.read_text() for path in sorted(ROOT.glob("*/*.md")))
    found = sorted(set(re.findall(r"[A-Z][a-z ,'-]{14,}[.?]", " ".join(text.split()))))
    random.shuffle(found)
    while True:
        yield from (sentence[:COMMENT_BYTES] for sentence in found)


def write_workload(lab, folder, ballots):
    size = ["-n", str(ballots), "--members", str(ballots), "--window-s", str(10 + ballots // 500)]
    shape = ["--apart", "--known", "0", "--tidy", "--steady"]
    subprocess.run([lab, "workload", folder, *size, *shape], check=True, capture_output=True)
    settings = json.loads((folder / "round.json").read_text())
    settings["questions"] += [{"options": 3, "max": 1}] * MOTIONS
    (folder / "round.json").write_text(json.dumps(settings))
    comments, lines = sentences(), []
    for request in map(json.loads, (folder / "clients.jsonl").read_text().splitlines()):
        request["choices"] += random.choices([[0], [1], [2], []], [55, 30, 11, 4], k=MOTIONS)
        request["comment"] = request["comment"] and next(comments)
        lines.append(json.dumps(request) + "\n")
    (folder / "clients.jsonl").write_text("".join(lines))


def play(programs, folder):
    """Returns the whole record and the answers' record, both verified."""
    out, answers = folder / "out", folder / "answers"
    rehearse = [programs / "parmix-lab", "rehearse", folder / "workload", "--out", out, "--no-mirror"]
    with subprocess.Popen([*rehearse, "--threads", "1"], stdout=subprocess.DEVNULL) as rehearsal:
        while not (manifests := list(out.glob("nodes/0/rounds/*/manifest.json"))):
            assert rehearsal.poll() is None, "the rehearsal did not start"
            time.sleep(1)
        follow = ["verify", answers, "--follow", "--answers", "--manifest", manifests[0]]
        subprocess.run([programs / "parmix", *follow], check=True, stdout=subprocess.DEVNULL)
    assert rehearsal.returncode == 0, "the rehearsal failed"
    subprocess.run([programs / "parmix", "verify", answers], check=True)
    return out / "record", answers


def entries(log):
    at = 16
    while length := struct.unpack_from("<I", log, at)[0]:
        at, end = at + 4 + 92, at + 4 + length
        while at < end:
            (length,) = struct.unpack_from("<I", log, at)
            yield log[at + 4 : at + 4 + length]
            at += 4 + length


def offered_blobs(entry):
    """The kind of task, the batch and the blobs' names, if the entry is an offer."""
    if (entry[0], entry[3]) != (STATEMENT, OFFER):
        return None, None, []
    kind, batch = struct.unpack_from("<BI", entry, 4)
    at = (11 if kind == SHUFFLE else 9) + 32
    starts = range(at + 4, at + 4 + 40 * struct.unpack_from("<I", entry, at)[0], 40)
    return kind, batch, [entry[start : start + 32].hex() for start in starts]


def unpacked(blob):
    points, at = [], 0
    while at < len(blob):
        points.append(blob[at + 1 : at + 1 + blob[at]] + PADDING[blob[at] :])
        at += 1 + blob[at]
    return b"".join(points)


def parts(record):
    """The bytes in each part of a record, and the packed plaintexts of each track."""
    result = json.loads((record / "result.json").read_text())
    batches = len(result["anonymity"][0]["batches"])
    blobs = {path.name: path.read_bytes() for path in (record / "blobs").iterdir()}
    total = sum(path.stat().st_size for path in record.rglob("*") if path.is_file())
    sizes, plaintexts = Counter(roll=(record / "roll.bin").stat().st_size), {}
    for entry in entries((record / "board.log").read_bytes()):
        if entry[0] % 2 == 0:
            sizes["submissions"] += 4 + len(entry)
        kind, batch, names = offered_blobs(entry)
        if kind not in (SHUFFLE, OUTPUT) or not all(name in blobs for name in names):
            continue
        track = "answers" if batch < batches else "comments"
        *rows, last = [blobs.pop(name, b"") for name in names]
        if kind == SHUFFLE:
            sizes[f"{track}: ciphertexts"] += sum(map(len, rows))
            sizes[f"{track}: proofs"] += len(last)
        else:
            sizes[f"{track}: plaintexts"] += len(rows[0])
            plaintexts.setdefault(track, []).append(rows[0])
    sizes["all that does not grow with the turnout"] = total - sum(sizes.values())
    return sizes, plaintexts


def compressed_len(command, blob):
    return len(subprocess.run(command.split(), input=blob, capture_output=True, check=True).stdout)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--bin", type=Path, default=ROOT / "target/release", help="where the programs are")
    parser.add_argument("-n", "--ballots", type=int, default=20_000)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        write_workload(args.bin / "parmix-lab", Path(folder) / "workload", args.ballots)
        (whole, plaintexts), (answers, _) = map(parts, play(args.bin, Path(folder)))

    print("of,part,bytes_a_ballot")
    for name, sizes in ("whole record", whole), ("answers' record", answers):
        for part, size in sizes.items():
            print(f"{name},{part},{size / args.ballots:.1f}")
    for track, packed in plaintexts.items():
        for form, blobs in ("padded", list(map(unpacked, packed))), ("packed", packed):
            for command in "cat", "zstd -3", "zstd -19", "xz -9":
                size = sum(compressed_len(command, blob) for blob in blobs)
                print(f"{track} plaintexts,{form} | {command},{size / args.ballots:.1f}")


if __name__ == "__main__":
    main()
