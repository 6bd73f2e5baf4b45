# W24: an extension that Cinder reported as failed had happened

## How it showed

While the VM's host was down, Cinder kept the old size, in `error_extending`, and the volume had the new one.

The review that made the list found it.

## Cause

The call answers 503 until the host has been told, though the volume has grown. The driver took that for a failure.

## Fix

After an error the driver asks for the volume, and succeeds if it has the new size. If no controller answers that either, the outcome is unknown, and Cinder's only word for that is an error.

## Tests

`test_cinder_and_baton_agree_on_a_size_after_an_extension_while_the_host_was_down`

## Cost

One more call after a failure.

## Review

By reading only. The id is compared too, so another volume of that name doesn't pass. If the call timed out and its commit lands after the driver has asked, Cinder still reports an error for an extension that happens. That was not run.
Since [W26](W26-a-growth-that-half-happened.md) the driver also succeeds for a growth that is only recorded, which covers a late commit to the volume's log. What is left is a commit to the catalog that lands after the driver's last try and its question.
That is an outcome that nobody knows yet, for which Cinder has only an error. Extending again mends it.
