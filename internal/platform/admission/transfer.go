package admission

import (
	"context"
	"time"
)

// The estimated processor time of work that holds no slot.
const (
	// MessageCost is the system calls and wake-ups of a message.
	MessageCost = 60 * time.Microsecond
	// CopiedByteCost applies to a byte that is only read, checked and sent.
	CopiedByteCost = 2 * time.Nanosecond
	// EncodedByteCost applies to a byte that is also formatted or parsed.
	EncodedByteCost = 10 * time.Nanosecond
)

// Charge admits work that cannot hold a slot, because it mostly waits for its peers. Under congestion, the work
// waits for its turn, and uses cost of the share of class. Charge returns ctx.Err().
func Charge(ctx context.Context, class Class, cost time.Duration) error {
	c := findController(ctx)
	if c == nil || c.admitIfUncongested(cost) {
		return ctx.Err()
	}
	var rounds jobRounds
	for ; cost > 0 && ctx.Err() == nil; cost -= quantum {
		if held := c.acquireSlot(ctx, class, &rounds); held != nil {
			c.releaseSlot(held, min(cost, quantum))
		}
	}
	return ctx.Err()
}

func (c *Controller) admitIfUncongested(cost time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.getShare() < 1 {
		return false
	}
	c.recordWork(cost)
	return true
}
