//! Keeps deeply nested source text from overflowing a stack, which would abort the process.
//!
//! oxc's parser and visitors recurse without a limit. They run on a stack that is large enough for their input, and
//! only on input that has passed one of the checks below.

use oxc::ast::ast::{Expression, Program, Statement, TSType};
use oxc::ast_visit::{Visit, walk};
use oxc::span::{GetSpan, Span};
use rquickjs::{CatchResultExt, Context, Module, Runtime};

use crate::BundleError;
use crate::engine::MAX_STACK_BYTES;

/// Each operator of a chain such as `a + b + c` is one level.
const MAX_NESTING_DEPTH: usize = 20_000;
/// Only the pages that are touched cost memory.
const PARSER_STACK_BYTES: usize = 256 << 20;
/// An upper bound on the stack that oxc's parser uses for one level without a bracket.
const STACK_BYTES_PER_TOKEN: usize = 2 << 10;

pub(crate) fn run_on_parser_stack<T: Send>(body: impl FnOnce() -> T + Send) -> std::io::Result<T> {
    run_on_stack(PARSER_STACK_BYTES, body)
}

/// Runs `parse` on a stack that suffices even if every operator and keyword of `text` begins a level.
pub(crate) fn run_on_stack_for_source<T: Send>(
    name: &str,
    text: &str,
    parse: impl FnOnce() -> Result<T, BundleError> + Send,
) -> Result<T, BundleError> {
    const KEYWORDS: [&str; 17] = [
        "await", "delete", "do", "else", "export", "extends", "for", "if", "keyof", "new", "readonly",
        "typeof", "unique", "void", "while", "with", "yield",
    ];
    let operator_count = text.bytes().filter(|byte| b"!~+-*=?:<@.".contains(byte)).count();
    let words = text.split(|character: char| !character.is_ascii_alphabetic());
    let token_count = operator_count + words.filter(|word| KEYWORDS.contains(word)).count();
    run_on_stack(PARSER_STACK_BYTES + token_count * STACK_BYTES_PER_TOKEN, parse).map_err(|error| {
        let message = format!("cannot reserve the parser's stack for {token_count} operators: {error}");
        BundleError::Module { location: name.to_owned(), message }
    })?
}

fn run_on_stack<T: Send>(stack_bytes: usize, body: impl FnOnce() -> T + Send) -> std::io::Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(stack_bytes).spawn_scoped(scope, body)?;
        Ok(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

fn reject_at_offset(name: &str, text: &str, offset: Option<u32>) -> Result<(), BundleError> {
    offset.map_or(Ok(()), |offset| {
        let message = format!("the code is nested too deeply (more than {MAX_NESTING_DEPTH} levels)");
        Err(BundleError::at_offset(name, text, offset, message))
    })
}

/// Compiles the ES module `source` with QuickJS, whose parser checks its stack. What it accepts has a bounded
/// depth in every construct that a parser handles by recursion.
pub(crate) fn check_compilation(name: &str, source: &str) -> Result<(), BundleError> {
    let Err(mut message) = compile_module(name, source, MAX_STACK_BYTES) else { return Ok(()) };
    // An overflow during look-ahead is reported as a syntax error, which moves with the size of the stack.
    if message.contains("call stack size")
        || message.contains("stack overflow")
        || compile_module(name, source, 2 * MAX_STACK_BYTES).err().as_ref() != Some(&message)
    {
        message = "the code is nested too deeply for the JavaScript stack".into();
    }
    Err(BundleError::Module { location: name.to_owned(), message })
}

fn compile_module(name: &str, source: &str, stack_bytes: usize) -> Result<(), String> {
    let context = Runtime::new().and_then(|runtime| {
        runtime.set_max_stack_size(stack_bytes);
        Context::full(&runtime)
    });
    context.map_err(|error| error.to_string())?.with(|ctx| {
        match Module::declare(ctx.clone(), name, source).catch(&ctx).map_err(|error| error.to_string()) {
            // Imports are resolved after the compilation, and this runtime has no loader.
            Err(message) if !message.starts_with("Error: could not load module") => Err(message),
            _ => Ok(()),
        }
    })
}

/// The check for text that may be TypeScript. It also counts brackets in strings and comments.
pub(crate) fn check_bracket_depth(name: &str, text: &str) -> Result<(), BundleError> {
    let mut depth = 0_usize;
    let offset = text.bytes().position(|byte| {
        match byte {
            b'(' | b'[' | b'{' => depth += 1,
            b')' | b']' | b'}' => depth = depth.saturating_sub(1),
            _ => {}
        }
        depth > MAX_NESTING_DEPTH
    });
    reject_at_offset(name, text, offset.map(|offset| offset as u32))
}

/// A parser builds the tree of a long chain in a loop, but a visitor recurses through it.
pub(crate) fn check_tree_depth(name: &str, program: &Program<'_>) -> Result<(), BundleError> {
    let mut checker = DepthChecker::default();
    checker.visit_program(program);
    reject_at_offset(name, program.source_text, checker.excess_offset)
}

pub(crate) fn is_within_depth_limit(expression: &Expression<'_>) -> bool {
    let mut checker = DepthChecker::default();
    checker.visit_expression(expression);
    checker.excess_offset.is_none()
}

#[derive(Default)]
struct DepthChecker {
    depth: usize,
    /// The start of the first node that is too deep.
    excess_offset: Option<u32>,
}

impl DepthChecker {
    fn visit_level(&mut self, span: Span, visit_children: impl FnOnce(&mut Self)) {
        if self.depth == MAX_NESTING_DEPTH {
            self.excess_offset.get_or_insert(span.start);
            return;
        }
        self.depth += 1;
        visit_children(self);
        self.depth -= 1;
    }
}

impl<'a> Visit<'a> for DepthChecker {
    fn visit_expression(&mut self, node: &Expression<'a>) {
        self.visit_level(node.span(), |checker| walk::walk_expression(checker, node));
    }

    fn visit_statement(&mut self, node: &Statement<'a>) {
        self.visit_level(node.span(), |checker| walk::walk_statement(checker, node));
    }

    fn visit_ts_type(&mut self, node: &TSType<'a>) {
        self.visit_level(node.span(), |checker| walk::walk_ts_type(checker, node));
    }
}
