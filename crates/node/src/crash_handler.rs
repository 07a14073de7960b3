//! Attributes a fatal signal to the entity on the thread that received it. See journal/quarantine.md.
//!
//! A signal handler cannot use the object store. So it wakes a task that does, and blocks its own thread until the
//! task has finished or `REPORT_TIMEOUT` has passed. The signal then ends the process as it would without a handler.

use std::ffi::{c_int, c_void};
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pindb_api::Node;
use pindb_runtime::RunningJob;
use tokio::io::AsyncReadExt;

const FATAL_SIGNALS: [c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGABRT];
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

struct HandlerState {
    /// The handler writes the signal's number, and the task closes its end when it has finished.
    socket: UnixStream,
    /// The action of each of `FATAL_SIGNALS` before the handler was installed.
    previous_actions: [libc::sigaction; FATAL_SIGNALS.len()],
}

static STATE: OnceLock<HandlerState> = OnceLock::new();
static HAS_CRASHED: AtomicBool = AtomicBool::new(false);
static CRASHED_JOB: AtomicPtr<RunningJob<'static>> = AtomicPtr::new(null_mut());

pub(crate) struct CrashReporter(tokio::net::UnixStream);

impl CrashReporter {
    /// Must precede the first job of any entity.
    pub fn install_handler() -> io::Result<Self> {
        let (socket, task_socket) = UnixStream::pair()?;
        socket.set_read_timeout(Some(REPORT_TIMEOUT))?;
        task_socket.set_nonblocking(true)?;
        // SAFETY: a zeroed `sigaction` is valid, and `handle_signal` has the signature that `SA_SIGINFO` requires.
        let previous_actions = FATAL_SIGNALS.map(|signal| unsafe {
            let [mut action, mut previous_action]: [libc::sigaction; 2] = std::mem::zeroed();
            action.sa_sigaction = handle_signal as *const () as usize;
            // The standard library gives each thread an alternate stack, which is usable after a stack overflow.
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
            libc::sigfillset(&raw mut action.sa_mask);
            libc::sigaction(signal, &raw const action, &raw mut previous_action);
            previous_action
        });
        assert!(STATE.set(HandlerState { socket, previous_actions }).is_ok(), "a process runs one node");
        tokio::net::UnixStream::from_std(task_socket).map(Self)
    }

    pub async fn report_next_crash(mut self, node: Arc<Node>) {
        let Ok(signal) = self.0.read_u8().await else { return };
        // SAFETY: the handler has stored the job of its thread, which never resumes that job.
        let job = unsafe { &*CRASHED_JOB.load(SeqCst) };
        if let Err(error) = node.report_crash(job, signal.into()).await {
            tracing::error!(entity = %job.key, %error, "cannot record the crash");
        }
    }
}

/// Allocates nothing and takes no lock.
unsafe extern "C" fn handle_signal(signal: c_int, info: *mut libc::siginfo_t, _context: *mut c_void) {
    // A second crash may be a consequence of the first, and must not end the process before the report.
    while HAS_CRASHED.swap(true, SeqCst) {
        std::thread::sleep(REPORT_TIMEOUT);
    }
    // SAFETY: the kernel passes a valid `info`, the job outlives this handler, and each function of the C library
    // below is async-signal-safe.
    unsafe {
        let code = (*info).si_code;
        if let Some(state) = STATE.get() {
            // kill(2) addresses the process, so the thread that receives its signal is arbitrary.
            if let Some(job) = RunningJob::get_current().as_ref().filter(|_| code != libc::SI_USER) {
                print_crash(job, signal);
                CRASHED_JOB.store(std::ptr::from_ref(job).cast_mut(), SeqCst);
                let mut socket = &state.socket;
                _ = socket.write_all(&[signal as u8]).and_then(|()| socket.read_exact(&mut [0]));
            }
            for (signal, action) in FATAL_SIGNALS.iter().zip(&state.previous_actions) {
                libc::sigaction(*signal, action, null_mut());
            }
            // A faulting instruction runs again, and the standard library's handler then reports a stack overflow.
            if signal == libc::SIGSEGV && code > 0 {
                return;
            }
        }
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

/// Bypasses `tracing` and `io::stderr`, whose locks the crashed thread may hold.
fn print_crash(job: &RunningJob<'_>, signal: c_int) {
    let mut line = io::Cursor::new([0; 768]);
    _ = writeln!(line, "fatal signal {signal} while running the entity {}", job.key);
    let mut output = libc::pollfd { fd: libc::STDERR_FILENO, events: libc::POLLOUT, revents: 0 };
    // SAFETY: `output` is one valid entry, and the cursor's position is within its buffer.
    unsafe {
        // A write to a full pipe would keep the crashed process running.
        if libc::poll(&raw mut output, 1, 0) == 1 {
            libc::write(output.fd, line.get_ref().as_ptr().cast(), line.position() as usize);
        }
    }
}
