# Snapshots and clones in the catalog

## Problem

A hosting company needs templates, and backups of running VMs. Layers in the extent maps give both without
changing the store. The catalog must then record chains, switch a running disk without a pause, and give
space back without ever freeing what a clone needs.
