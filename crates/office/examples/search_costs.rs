//! Times the help desk's search in a vote's folder. `awk -v N=2400000 -f long_list.awk` prints a list for it.
//!
//!     cargo run --release --example search_costs -- FOLDER "ann lee" 1041

use std::time::Instant;

use anyhow::{Context, Result};
use parmix_office::{Folder, help_desk::Directory};

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let (folder, began) =
        (Folder::silent(args.next().context("name a vote's folder")?), Instant::now());
    let directory = Directory::load(&folder)?;
    println!("loaded in {:.2?}", began.elapsed());
    for words in args {
        let began = Instant::now();
        let found = directory.search(&folder, &words, 20)?;
        println!(
            "{words:?}: {} in {:.1?}, first {:?}",
            found.len(),
            began.elapsed(),
            found.first().map(|it| &it.cells)
        );
    }
    Ok(())
}
