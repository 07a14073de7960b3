//! Makes async functions report what they wait for, when they continue and when they throw.
//!
//! QuickJS says neither whose work a promise job continues, nor whether it ended with an exception, nor whether
//! that will be caught. `builtins/transaction.ts` needs all three to roll a job back. The inserted text has no
//! line break.

mod control_flow;

use oxc::allocator::{Allocator, Vec as ArenaVec};
use oxc::ast::ast::{
    ArrowFunctionBody, ArrowFunctionExpression, AwaitExpression, BlockStatement, Expression, ForOfStatement,
    FormalParameters, Function, ReturnStatement, Statement, TryStatement, YieldExpression,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::ScopeFlags;
use oxc::span::{GetSpan, SourceType, Span};
use pindb_runtime::EntityError;

use self::control_flow::{ControlFlow, is_rethrowing};
use crate::BundleError;
use crate::bundler::parse_script;
use crate::nesting::check_compilation;

const BODY_PREFIX: &str = "const __pindbJob=__pindbGetJob(__pindbLatestPromise);try{";
const GENERATOR_BODY_PREFIX: &str =
    "const __pindbJob=__pindbGetJob(),__pindbGenerator=__pindbGetGenerator();try{";
const BODY_SUFFIX: &str = "}catch(error){throw __pindbRecordThrow(error,__pindbJob)}";
/// A generator may run inside its consumer's job, so its exception does not show that a job has ended.
const GENERATOR_BODY_SUFFIX: &str = "}catch(error){throw __pindbRecordThrow(error,void 0,__pindbGenerator)}";
const CATCH_SUFFIX: &str = "}catch(error){throw __pindbRecordCatch(error)}";
const PROPAGATION_SUFFIX: &str = "}catch(error){throw __pindbRecordPropagation(error,__pindbJob)}";
const AWAIT_PREFIX: &str = "__pindbFinishAwait(__pindbJob,";
const LINK_AFFIXES: [&str; 2] = [" __pindbLink(__pindbJob,(", "))"];
const GUARD_AFFIXES: [&str; 2] = [" __pindbGuard((", "))"];
const FORWARD_AFFIXES: [&str; 2] = [" __pindbForward(__pindbGenerator,(", "))"];
/// A call in a parameter's default value may create a promise after the function's own.
const PARAMETER_AFFIXES: [&str; 2] = [" __pindbRestorePromise(__pindbLatestPromise,(", "))"];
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
    check_compilation(name, &source)?;
    Ok(instrument_source(name, &source)?)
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
    position: Position,
    await_loop_count: usize,
    /// Set in the parameters of an async function, outside their expressions.
    is_in_parameters: bool,
}

/// What happens to an exception at the code that is being visited.
#[derive(Clone, Copy, Default, PartialEq)]
enum Position {
    #[default]
    OutsideAsyncFunction,
    /// It is certain to reject the function's promise.
    Unguarded,
    /// It is certain to leave a generator.
    UnguardedInGenerator,
    /// It reaches a `catch` block, or a `finally` block with a jump.
    Guarded,
}

impl Instrumenter {
    fn wrap_span(&mut self, span: Span, affixes: [&'static str; 2], visit_children: impl FnOnce(&mut Self)) {
        self.edits.push((span.start, affixes[0]));
        visit_children(self);
        self.edits.push((span.end, affixes[1]));
    }

    fn visit_in_position(&mut self, position: Position, visit_children: impl FnOnce(&mut Self)) {
        let outer_position = std::mem::replace(&mut self.position, position);
        visit_children(self);
        self.position = outer_position;
    }

    fn is_in_async_function(&self) -> bool {
        self.position != Position::OutsideAsyncFunction
    }

    /// Links the promise in `span` to the function, only if its rejection is certain to leave that.
    fn link_if_unguarded(&mut self, span: Span, visit_children: impl FnOnce(&mut Self)) {
        match self.position {
            Position::Unguarded => self.wrap_span(span, LINK_AFFIXES, visit_children),
            Position::UnguardedInGenerator => self.wrap_span(span, FORWARD_AFFIXES, visit_children),
            _ => visit_children(self),
        }
    }

    /// Makes the operand of `for await` or `yield*` in `span` report where its exceptions go.
    fn wrap_iterable(&mut self, span: Span, visit_children: impl FnOnce(&mut Self)) {
        let suffix = match self.position {
            Position::OutsideAsyncFunction => return visit_children(self),
            Position::Unguarded => "),__pindbJob.promise)",
            Position::UnguardedInGenerator => "),__pindbGenerator)",
            Position::Guarded => "))",
        };
        self.wrap_span(span, [" __pindbForwardIteration((", suffix], visit_children);
    }

    /// Makes the statements in `span` report their exception. If it `precedes_await`, its job ends before it
    /// leaves the function.
    fn report_exceptions(
        &mut self,
        span: Span,
        precedes_await: bool,
        visit_children: impl FnOnce(&mut Self),
    ) {
        let suffix = match (self.position, precedes_await) {
            (Position::Guarded, _) => CATCH_SUFFIX,
            (Position::Unguarded, true) => BODY_SUFFIX,
            (Position::UnguardedInGenerator, true) => GENERATOR_BODY_SUFFIX,
            (Position::Unguarded, false) => PROPAGATION_SUFFIX,
            _ => return visit_children(self),
        };
        self.wrap_span(span, ["try{", suffix], visit_children);
    }
}

impl<'a> Visit<'a> for Instrumenter {
    fn visit_function(&mut self, function: &Function<'a>, flags: ScopeFlags) {
        let visit_children = |visitor: &mut Self| walk::walk_function(visitor, function, flags);
        let Some(body) = function.body.as_ref().filter(|_| function.r#async) else {
            return self.visit_in_position(Position::OutsideAsyncFunction, visit_children);
        };
        let (position, affixes) = match function.generator {
            true => (Position::UnguardedInGenerator, [GENERATOR_BODY_PREFIX, GENERATOR_BODY_SUFFIX]),
            false => (Position::Unguarded, [BODY_PREFIX, BODY_SUFFIX]),
        };
        self.visit_in_position(position, |visitor| {
            visitor.wrap_span(body.span.shrink(1), affixes, visit_children)
        });
    }

    fn visit_arrow_function_expression(&mut self, arrow: &ArrowFunctionExpression<'a>) {
        let position = if arrow.r#async { Position::Unguarded } else { Position::OutsideAsyncFunction };
        let visit_children = |visitor: &mut Self| {
            visitor
                .visit_in_position(position, |visitor| walk::walk_arrow_function_expression(visitor, arrow))
        };
        match &arrow.body {
            _ if !arrow.r#async => visit_children(self),
            ArrowFunctionBody::FunctionBody(body) => {
                self.wrap_span(body.span.shrink(1), [BODY_PREFIX, BODY_SUFFIX], visit_children);
            }
            expression => {
                let span = expression.span();
                self.edits.extend(["{", BODY_PREFIX, "return"].map(|text| (span.start, text)));
                self.wrap_span(span, LINK_AFFIXES, visit_children);
                self.edits.extend([BODY_SUFFIX, "}"].map(|text| (span.end, text)));
            }
        }
    }

    fn visit_formal_parameters(&mut self, parameters: &FormalParameters<'a>) {
        self.is_in_parameters = self.position == Position::Unguarded;
        walk::walk_formal_parameters(self, parameters);
        self.is_in_parameters = false;
    }

    fn visit_expression(&mut self, expression: &Expression<'a>) {
        let is_in_parameters = std::mem::take(&mut self.is_in_parameters);
        let has_call =
            is_in_parameters && ControlFlow::analyze_code(|flow| flow.visit_expression(expression)).has_call;
        let visit_children = |visitor: &mut Self| walk::walk_expression(visitor, expression);
        match has_call {
            true => self.wrap_span(expression.span(), PARAMETER_AFFIXES, visit_children),
            false => visit_children(self),
        }
        self.is_in_parameters = is_in_parameters;
    }

    fn visit_yield_expression(&mut self, expression: &YieldExpression<'a>) {
        let Some(argument) = &expression.argument else { return };
        let visit_children = |visitor: &mut Self| visitor.visit_expression(argument);
        match (expression.delegate, self.position) {
            (true, _) => self.wrap_iterable(argument.span(), visit_children),
            (false, Position::Guarded) => self.wrap_span(argument.span(), GUARD_AFFIXES, visit_children),
            (false, _) => self.link_if_unguarded(argument.span(), visit_children),
        }
    }

    fn visit_await_expression(&mut self, expression: &AwaitExpression<'a>) {
        let visit_children = |visitor: &mut Self| walk::walk_await_expression(visitor, expression);
        if !self.is_in_async_function() {
            return visit_children(self);
        }
        self.wrap_span(expression.span, [AWAIT_PREFIX, ")"], |visitor| {
            let span = expression.argument.span();
            match visitor.position {
                Position::Guarded => visitor.wrap_span(span, GUARD_AFFIXES, visit_children),
                _ => visitor.link_if_unguarded(span, visit_children),
            }
        });
    }

    fn visit_return_statement(&mut self, statement: &ReturnStatement<'a>) {
        if let Some(argument) = &statement.argument {
            self.link_if_unguarded(argument.span(), |visitor| visitor.visit_expression(argument));
        }
    }

    fn visit_try_statement(&mut self, statement: &TryStatement<'a>) {
        if !self.is_in_async_function() {
            return walk::walk_try_statement(self, statement);
        }
        // After a rejected `await`, a function continues in a `catch` or `finally` block.
        let blocks = statement.handler.iter().map(|clause| &clause.body).chain(&statement.finalizer);
        self.edits.extend(blocks.map(|block| (block.span.start + 1, CONTINUE_STATEMENT)));

        let finalizer_flow = ControlFlow::analyze_code(|flow| {
            statement.finalizer.iter().for_each(|block| flow.visit_block_statement(block))
        });
        let visit_block = |visitor: &mut Self, block: &BlockStatement<'a>| {
            let visit_children = |visitor: &mut Self| visitor.visit_block_statement(block);
            visitor.report_exceptions(block.span.shrink(1), finalizer_flow.has_await, visit_children)
        };
        let clause_position = if finalizer_flow.has_jump { Position::Guarded } else { self.position };
        let is_caught = statement.handler.as_ref().is_some_and(|clause| !is_rethrowing(clause));
        let block_position = if is_caught { Position::Guarded } else { clause_position };
        self.visit_in_position(block_position, |visitor| visit_block(visitor, &statement.block));
        if let Some(clause) = &statement.handler {
            self.visit_in_position(clause_position, |visitor| {
                clause.param.iter().for_each(|parameter| visitor.visit_catch_parameter(parameter));
                visit_block(visitor, &clause.body);
            });
        }
        statement.finalizer.iter().for_each(|block| self.visit_block_statement(block));
    }

    fn visit_for_of_statement(&mut self, statement: &ForOfStatement<'a>) {
        if !(statement.r#await && self.is_in_async_function()) {
            return walk::walk_for_of_statement(self, statement);
        }
        self.await_loop_count += 1;
        let span = statement.body.span();
        self.edits.extend([(span.start, "{"), (span.start, CONTINUE_STATEMENT)]);
        // The loop awaits the end of its iterator before an exception leaves it.
        self.wrap_iterable(statement.right.span(), |visitor| {
            visitor.report_exceptions(span, true, |visitor| walk::walk_for_of_statement(visitor, statement))
        });
        self.edits.push((span.end, "}"));
    }

    /// A `for await` loop also awaits as it ends. Because of `break`, any enclosing statement may end with it.
    fn visit_statements(&mut self, statements: &ArenaVec<'a, Statement<'a>>) {
        for statement in statements {
            let earlier_loop_count = self.await_loop_count;
            self.visit_statement(statement);
            if self.is_in_async_function() && self.await_loop_count > earlier_loop_count {
                self.edits.push((statement.span().end, CONTINUE_STATEMENT));
            }
        }
    }
}
