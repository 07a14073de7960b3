//! Runs the `pindb` binary under test.

use std::process::Stdio;

use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::TEST_TIMEOUT;

/// The `pindb` binary, which is killed when its `Child` is dropped.
pub fn create_command(arguments: &[&str]) -> Command {
    let program =
        std::env::var_os("CARGO_BIN_EXE_pindb").expect("end-to-end tests belong to the pindb package");
    let mut command = Command::new(program);
    command.args(arguments).stdin(Stdio::null()).kill_on_drop(true);
    command
}

#[derive(Debug)]
pub struct CommandOutput {
    pub is_success: bool,
    pub stdout: String,
    pub stderr: String,
}

impl CommandOutput {
    /// Returns the standard output.
    #[track_caller]
    pub fn expect_success(self) -> String {
        assert!(self.is_success, "the command failed:\n{}\n{}", self.stdout, self.stderr);
        self.stdout
    }

    #[track_caller]
    pub fn expect_failure(self, expected_message: &str) {
        assert!(
            !self.is_success && self.stderr.contains(expected_message),
            "expected {expected_message:?} in {self:?}"
        );
    }
}

pub async fn run_command(command: &mut Command, input: &str) -> CommandOutput {
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).await.unwrap();
    let output = tokio::time::timeout(TEST_TIMEOUT, child.wait_with_output()).await;
    let output = output.unwrap_or_else(|_| panic!("{command:?} timed out")).unwrap();
    CommandOutput {
        is_success: output.status.success(),
        stdout: String::from_utf8_lossy(&output.stdout).into(),
        stderr: String::from_utf8_lossy(&output.stderr).into(),
    }
}
