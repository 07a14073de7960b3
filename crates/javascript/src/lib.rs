//! JavaScript and TypeScript entity classes on QuickJS.
