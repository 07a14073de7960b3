// Stands for "pindb:runtime", so that app.js can import the example's migrations.
export const Entity = Object;
