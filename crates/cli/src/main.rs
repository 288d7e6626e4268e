//! The `parmix` command.

/// Takes the place of the standard library's macro in every module below. That one panics if it cannot write, as on a
/// full disk, and the command would lose its exit code.
macro_rules! eprint {
    ($($words:tt)*) => {{ _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!($($words)*)); }};
}

/// See [`eprint`].
macro_rules! eprintln {
    ($($words:tt)*) => { eprint!("{}\n", format_args!($($words)*)) };
}

mod advice;
mod chair;
mod console;
mod exit;
mod issuer;
mod member;
mod observer;
mod operator;
mod organiser;
mod output;
mod source;
mod terminal;

use std::{io, panic::catch_unwind, path::PathBuf, process::ExitCode};

use clap::{CommandFactory, Parser};
use parmix_office::{board, files, names, table, terms, time};

#[global_allocator]
static ALLOCATOR: parmix_budget::allocator::Recycling = parmix_budget::allocator::Recycling;

/// A verifiable parallel mix network, for secret ballots and anonymous messages.
#[derive(Parser)]
#[command(name = "parmix", version, after_help = exit::HELP)]
enum Command {
    #[command(flatten)]
    Member(member::Command),
    #[command(flatten)]
    Observer(observer::Command),
    #[command(flatten)]
    Organiser(organiser::Command),
    #[command(flatten)]
    Issuer(issuer::Command),
    /// Organiser: serve the web console, in which officers, clerks and a chair work with no commands
    Console(console::Args),
    /// Chair: call a meeting's votes, close them, and show their results
    #[command(subcommand)]
    Chair(chair::Command),
    #[command(flatten)]
    Operator(operator::Command),
    /// Print a script that teaches a shell to complete these commands
    Completions { shell: clap_complete::Shell },
    /// Write the manual pages into a folder
    #[command(hide = true)]
    ManualPages { dir: PathBuf },
}

fn main() -> ExitCode {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if let Some(refusal) = parmix_system::NoThread::behind(panic.payload()) {
            eprintln!("error: {refusal}");
        } else {
            report_panic(panic);
        }
    }));
    // Libraries panic when the system gives them no thread or no random bytes. The cause has been printed by then.
    catch_unwind(run).unwrap_or(ExitCode::FAILURE)
}

fn run() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Member(command) => command.run(),
        Command::Observer(command) => command.run(),
        Command::Organiser(command) => command.run(),
        Command::Issuer(command) => command.run(),
        Command::Console(args) => console::run(args),
        Command::Chair(command) => command.run(),
        Command::Operator(command) => command.run(),
        Command::Completions { shell } => {
            clap_complete::generate(shell, &mut Command::command(), "parmix", &mut io::stdout());
            Ok(ExitCode::SUCCESS)
        }
        Command::ManualPages { dir } => clap_mangen::generate_to(Command::command(), dir)
            .map(|()| ExitCode::SUCCESS)
            .map_err(Into::into),
    };
    let code = outcome.unwrap_or_else(|error| exit::report(&error));
    exit::mention_web_proxy(code);
    code
}

#[test]
fn the_commands_and_their_options_do_not_clash() {
    Command::command().debug_assert();
}
