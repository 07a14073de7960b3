//! Prints a program with the raw text of its tagged templates, in which oxc would escape the slash of `</script`.

use oxc::allocator::Allocator;
use oxc::ast::ast::{Program, TaggedTemplateExpression};
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::codegen::{Codegen, CodegenOptions};

/// Returns the code and the JSON of its source map.
pub(super) fn print_program<'a>(
    allocator: &'a Allocator,
    name: &str,
    program: &mut Program<'a>,
) -> (String, Option<String>) {
    let (code, source_map) = generate_code(name, program);
    // Like a slash, the placeholder is one UTF-16 code unit, so the source map's columns stay right.
    let find_placeholder = || ('\u{e000}'..='\u{f8ff}').find(|character| !code.contains(*character));
    let Some(placeholder) = code.contains("<\\/").then(find_placeholder).flatten() else {
        return (code, source_map);
    };
    SlashReplacer { allocator, placeholder }.visit_program(program);
    let (code, source_map) = generate_code(name, program);
    (code.replace(placeholder, "/"), source_map)
}

fn generate_code(name: &str, program: &Program<'_>) -> (String, Option<String>) {
    let options = CodegenOptions { source_map_path: Some(name.into()), ..CodegenOptions::default() };
    let generated = Codegen::new().with_options(options).build(program);
    let source_map = generated.map.map(|mut source_map| {
        source_map.set_source_contents(Vec::new());
        source_map.to_json_string()
    });
    (generated.code, source_map)
}

struct SlashReplacer<'a> {
    allocator: &'a Allocator,
    placeholder: char,
}

impl<'a> VisitMut<'a> for SlashReplacer<'a> {
    fn visit_tagged_template_expression(&mut self, template: &mut TaggedTemplateExpression<'a>) {
        for element in &mut template.quasi.quasis {
            let raw_text = element.value.raw.replace("</", &format!("<{}", self.placeholder));
            element.value.raw = self.allocator.alloc_str(&raw_text).into();
        }
        walk_mut::walk_tagged_template_expression(self, template);
    }
}
