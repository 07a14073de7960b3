//! `pindb dev`.

#[derive(clap::Args)]
pub struct Arguments {}

pub async fn run(_arguments: Arguments) -> anyhow::Result<()> {
    anyhow::bail!("this subcommand is not implemented yet")
}
