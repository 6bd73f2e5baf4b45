# L1540: a new repository cancelled every last backup

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A repository failed, and a VM stopped. The operator moved the default schedule to another. The job vanished, and the last writes reached neither.

## Cause

A job for another repository began afresh, and a detached VM got none.

## Fix

The new job takes over the old one's stop, volumes and namesakes.

## What it cost

A full backup of each such VM.

## Tests

`last_backups_follow_the_schedule_to_another_repository`.
