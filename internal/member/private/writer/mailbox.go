package writer

import "meridian.example/meridian/internal/member/mailbox"

// Mailbox passes attempts to the send loop.
type Mailbox = mailbox.Mailbox

// View is the public state that the public half has verified.
type View = mailbox.View
