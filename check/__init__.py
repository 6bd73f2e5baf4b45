"""An independent check of Baton's promises. See README.md."""
