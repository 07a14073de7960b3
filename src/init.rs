//! `pindb init`: creates an application.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The application's directory, which is created if it does not exist
    #[arg(default_value = ".")]
    directory: PathBuf,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    pindb_javascript::create_application(&arguments.directory)?;
    println!("Created an application. In its directory, run\n");
    println!("  pindb dev .\n");
    println!("and in a second terminal\n");
    println!("  pindb call Counter visits increment");
    Ok(())
}
