//! The current folder, with its progress on standard error.

use std::{collections::HashMap, sync::Arc};

use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};
use parking_lot::Mutex;

use parmix_office::{Folder, Progress};

pub fn here() -> Folder {
    Folder::new("", Arc::new(Terminal::default()))
}

/// Whom the help desk's log names for a command. Nothing checks it.
pub fn user() -> String {
    format!("{}, by command", std::env::var("USER").unwrap_or_else(|_| "someone".into()))
}

#[derive(Default)]
struct Terminal {
    screen: MultiProgress,
    bars: Mutex<HashMap<String, ProgressBar>>,
}

impl Progress for Terminal {
    fn say(&self, line: &str) {
        self.screen.suspend(|| eprintln!("{line}"));
    }

    fn advance(&self, task: &str, done: u64, total: u64) {
        let mut bars = self.bars.lock();
        if done >= total {
            bars.remove(task);
            return;
        }
        let bar = bars.entry(task.to_owned()).or_insert_with(|| {
            let style = ProgressStyle::with_template("{msg:6} {wide_bar} {pos} of {len}");
            let bar = ProgressBar::new(total).with_style(style.expect("the template is valid"));
            self.screen.add(bar.with_message(task.to_owned()).with_finish(ProgressFinish::AndClear))
        });
        bar.set_length(total);
        bar.set_position(done);
    }
}
