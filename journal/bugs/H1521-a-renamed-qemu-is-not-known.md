# H1521: a renamed QEMU's connection does not last

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

With libvirt's `set_process_name = 1`, an agent's crash of 1 s paused its guests.

## Cause

The agent knew a guest's QEMU only by its process's name, which that setting and QEMU's `-name process=` change.

## Fix

It also takes libvirt's `qemu:`, and otherwise goes by the program on the command line. Reading that can wait for the process's memory, so another thread does it, and the agent waits at most 200 ms.

## What it cost

One short thread for each connection of a program that is no QEMU.

## Tests

`a_qemu_is_known_whatever_it_calls_its_process`.
