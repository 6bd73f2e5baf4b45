"""The Cinder driver for Baton. docs/OPENSTACK.md is its guide."""
