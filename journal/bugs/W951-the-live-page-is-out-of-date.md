# W951: the live page is out of date

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

In a browser, for 30 s after a zone died, Capacity called every rack "repairable". Old errors outlived an outage by as long. With every node dead and the controller restarted, the page showed "None" for unavailable volumes and open migrations. A selected command vanished each second.

## Cause

Some panels are fetched only every 30 s, and others are redrawn whole each second (`control/src/http/page.html`). The status gives what it doesn't know as empty (`control/src/status/mod.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Refresh every panel when health changes, and show the unknown as unknown.

## Test

None. It was seen by hand, and needs a browser that stays open through an outage.
