// Sizes and times, as roughly as they are known.

import { quantity } from "../ui/language.ts";

export function size(bytes: number): string {
  const [unit, count] = bytes >= 1e9 ? ["gigabyte", bytes / 1e9] : ["megabyte", bytes / 1e6];
  return quantity(Math.max(count, 0.1), unit, "short");
}

export function time(ms: number): string {
  const [seconds, minutes, hours] = [ms / 1000, ms / 60_000, ms / 3_600_000];
  if (minutes < 1.5) return quantity(5 * Math.max(1, Math.ceil(seconds / 5)), "second", "long");
  if (hours < 1.5) return quantity(Math.round(minutes), "minute", "long");
  return quantity(hours, "hour", "long");
}
