//! Writes the log on a thread of its own. A terminal that is paused, or a pipe that nobody reads, then costs lines, and stops nothing.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc::{SyncSender, sync_channel},
    },
    thread,
    time::{Duration, Instant},
};

/// So many lines may wait for the reader.
const MAX_WAITING: usize = 4096;
/// How long a program that ends waits for its last lines.
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

/// Takes one whole line with each write, and never waits.
#[derive(Clone)]
pub struct LogWriter {
    lines: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    waiting: AtomicUsize,
    dropped: AtomicUsize,
}

impl LogWriter {
    /// Starts the thread that writes to `out`. Once that has caught up, it logs how many lines were dropped.
    pub fn start(mut out: impl Write + Send + 'static) -> io::Result<Self> {
        let (lines, received) = sync_channel::<Vec<u8>>(MAX_WAITING);
        let counts = Arc::new(Counts::default());
        let writer = Self { lines, counts: counts.clone() };
        parmix_system::spawn_thread("log", move || {
            for line in received {
                // A full disk, or a reader that has gone, is no reason to stop a node.
                let _ = out.write_all(&line);
                if counts.waiting.fetch_sub(1, SeqCst) == 1
                    && let lines @ 1.. = counts.dropped.swap(0, SeqCst)
                {
                    tracing::error!(
                        lines,
                        "lines of this log were dropped, since it was not read in time"
                    );
                }
            }
        })?;
        Ok(writer)
    }

    /// Waits a moment until every line is written.
    pub fn finish(&self) {
        let end = Instant::now() + FLUSH_PATIENCE;
        while self.counts.waiting.load(SeqCst) > 0 && Instant::now() < end {
            thread::sleep(FLUSH_PATIENCE / 500);
        }
    }
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.counts.waiting.fetch_add(1, SeqCst);
        if self.lines.try_send(line.to_vec()).is_err() {
            self.counts.dropped.fetch_add(1, SeqCst);
            self.counts.waiting.fetch_sub(1, SeqCst);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_log_that_nobody_reads_drops_lines_and_goes_on_once_it_is_read() {
    use std::io::{BufRead, BufReader};

    let (reader, out) = io::pipe().unwrap();
    let mut log = LogWriter::start(out).unwrap();
    let sent = 20 * MAX_WAITING;
    for number in 0..sent {
        log.write_all(format!("{number:>99}\n").as_bytes()).unwrap();
    }
    let kept = sent - log.counts.dropped.load(SeqCst);
    assert!((MAX_WAITING..sent).contains(&kept), "{kept}");

    let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
    let numbers =
        Vec::from_iter(lines.by_ref().take(kept).map(|line| line.trim().parse::<usize>().unwrap()));
    assert!(numbers.is_sorted());
    log.write_all(b"again\n").unwrap();
    assert_eq!(lines.next().unwrap(), "again");
}
