//! Makes async functions report when they continue and when they throw.
//!
//! QuickJS says neither whose work a promise job continues nor whether it ended with an exception.
//! `builtins/transaction.ts` needs both to roll a job back. The inserted text has no line break.

use oxc::allocator::{Allocator, Vec as ArenaVec};
use oxc::ast::ast::{
    ArrowFunctionBody, ArrowFunctionExpression, AwaitExpression, ForOfStatement, Function, Statement,
    TryStatement,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::ScopeFlags;
use oxc::span::{GetSpan, SourceType, Span};
use pindb_runtime::EntityError;

use crate::BundleError;
use crate::bundler::parse_script;

/// The parser and the visitor recurse without a limit. Only the pages that they touch cost memory.
const PARSER_STACK_BYTES: usize = 256 << 20;

const BODY_PREFIX: &str = "const __pindbJob=__pindbGetJob();try{";
const BODY_SUFFIX: &str = "}catch(error){throw __pindbRecordThrow(error,__pindbJob)}";
/// A generator may run inside its consumer's job, so its exception does not show that a job has ended.
const GENERATOR_BODY_SUFFIX: &str = "}catch(error){throw __pindbRecordThrow(error)}";
const AWAIT_PREFIX: &str = "__pindbContinueJob(__pindbJob,";
const CONTINUE_STATEMENT: &str = ";__pindbContinueJob(__pindbJob);";

/// A range of inserted bytes within one line of the new source.
pub(crate) struct Insertion {
    pub line_index: u32,
    pub column_index: u32,
    pub length: u32,
}

/// Returns the new source of the ES module `name`, and its insertions in order.
pub(crate) fn instrument_module(name: &str, source: String) -> Result<(String, Vec<Insertion>), EntityError> {
    if !source.contains("async") {
        return Ok((source, Vec::new()));
    }
    let (name, builder) = (name.to_owned(), std::thread::Builder::new().stack_size(PARSER_STACK_BYTES));
    let result = builder.spawn(move || instrument_source(&name, &source))?.join();
    Ok(result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?)
}

fn instrument_source(name: &str, source: &str) -> Result<(String, Vec<Insertion>), BundleError> {
    let (allocator, mut visitor) = (Allocator::default(), Instrumenter::default());
    visitor.visit_program(&parse_script(&allocator, name, source, SourceType::mjs())?.program);
    visitor.edits.sort_by_key(|(offset, _)| *offset);
    let (mut output, mut insertions) = (String::with_capacity(source.len()), Vec::new());
    let (mut copied_length, mut line_index, mut line_offset) = (0, 0, 0);
    for (offset, text) in visitor.edits {
        let unchanged = &source[copied_length..offset as usize];
        for (index, _) in unchanged.match_indices('\n') {
            (line_index, line_offset) = (line_index + 1, output.len() + index + 1);
        }
        output.push_str(unchanged);
        let column_index = (output.len() - line_offset) as u32;
        insertions.push(Insertion { line_index, column_index, length: text.len() as u32 });
        output.push_str(text);
        copied_length = offset as usize;
    }
    Ok((output + &source[copied_length..], insertions))
}

#[derive(Default)]
struct Instrumenter {
    /// Offsets and the text to insert at each. A node's prefix precedes its children's edits, and its suffix
    /// follows them, which orders the edits that have the same offset.
    edits: Vec<(u32, &'static str)>,
    is_in_async_function: bool,
    await_loop_count: usize,
}

impl Instrumenter {
    fn wrap_span(&mut self, span: Span, affixes: [&'static str; 2], visit_children: impl FnOnce(&mut Self)) {
        self.edits.push((span.start, affixes[0]));
        visit_children(self);
        self.edits.push((span.end, affixes[1]));
    }
}

impl<'a> Visit<'a> for Instrumenter {
    fn visit_function(&mut self, function: &Function<'a>, flags: ScopeFlags) {
        let was_in_async_function = std::mem::replace(&mut self.is_in_async_function, function.r#async);
        let visit_children = |visitor: &mut Self| walk::walk_function(visitor, function, flags);
        let suffix = if function.generator { GENERATOR_BODY_SUFFIX } else { BODY_SUFFIX };
        match function.body.as_ref().filter(|_| function.r#async) {
            Some(body) => self.wrap_span(body.span.shrink(1), [BODY_PREFIX, suffix], visit_children),
            None => visit_children(self),
        }
        self.is_in_async_function = was_in_async_function;
    }

    fn visit_arrow_function_expression(&mut self, arrow: &ArrowFunctionExpression<'a>) {
        let was_in_async_function = std::mem::replace(&mut self.is_in_async_function, arrow.r#async);
        let visit_children = |visitor: &mut Self| walk::walk_arrow_function_expression(visitor, arrow);
        match &arrow.body {
            _ if !arrow.r#async => visit_children(self),
            ArrowFunctionBody::FunctionBody(body) => {
                self.wrap_span(body.span.shrink(1), [BODY_PREFIX, BODY_SUFFIX], visit_children);
            }
            expression => {
                let span = expression.span();
                self.edits.extend(["{", BODY_PREFIX, "return "].map(|text| (span.start, text)));
                visit_children(self);
                self.edits.extend([BODY_SUFFIX, "}"].map(|text| (span.end, text)));
            }
        }
        self.is_in_async_function = was_in_async_function;
    }

    fn visit_await_expression(&mut self, expression: &AwaitExpression<'a>) {
        let visit_children = |visitor: &mut Self| walk::walk_await_expression(visitor, expression);
        if !self.is_in_async_function {
            return visit_children(self);
        }
        self.wrap_span(expression.span, [AWAIT_PREFIX, ")"], visit_children);
    }

    /// After a rejected `await`, a function continues in a `catch` or `finally` block.
    fn visit_try_statement(&mut self, statement: &TryStatement<'a>) {
        if self.is_in_async_function {
            let blocks = statement.handler.iter().map(|clause| &clause.body).chain(&statement.finalizer);
            self.edits.extend(blocks.map(|block| (block.span.start + 1, CONTINUE_STATEMENT)));
        }
        walk::walk_try_statement(self, statement);
    }

    fn visit_for_of_statement(&mut self, statement: &ForOfStatement<'a>) {
        if !(statement.r#await && self.is_in_async_function) {
            return walk::walk_for_of_statement(self, statement);
        }
        self.await_loop_count += 1;
        let span = statement.body.span();
        self.edits.extend([(span.start, "{"), (span.start, CONTINUE_STATEMENT)]);
        walk::walk_for_of_statement(self, statement);
        self.edits.push((span.end, "}"));
    }

    /// A `for await` loop also awaits as it ends. Because of `break`, any enclosing statement may end with it.
    fn visit_statements(&mut self, statements: &ArenaVec<'a, Statement<'a>>) {
        for statement in statements {
            let earlier_loop_count = self.await_loop_count;
            self.visit_statement(statement);
            if self.is_in_async_function && self.await_loop_count > earlier_loop_count {
                self.edits.push((statement.span().end, CONTINUE_STATEMENT));
            }
        }
    }
}
