package history

import (
	"math"
	"strings"
	"time"

	"github.com/phasordb/phasordb/series"
)

// Subscription is what one subscriber received. It started before the first write.
type Subscription struct {
	Name string
	// Prefix starts the names of the streams that it selects.
	Prefix string
	// Deliveries has the changes of each stream, in the order of their arrival.
	Deliveries map[string][]Delivery
	// End is a period after the last write, in which the subscriber caught up.
	End Span
}

// Delivery is points, or a deletion if Deleted is set.
type Delivery struct {
	ReceivedAt time.Duration
	Points     series.Points
	Deleted    *series.Interval
}

// checkSubscription checks each delivery. It adds their result to c.reads, where it must pass for a read.
func (c *streamChecker) checkSubscription(history *History, subscription *Subscription, maxStall time.Duration) {
	if !strings.HasPrefix(c.name, subscription.Prefix) {
		return
	}
	cells, isDelivered := make([]cell, len(c.keys)), make([]bool, len(c.keys))
	for _, delivery := range subscription.Deliveries[c.name] {
		if deleted := delivery.Deleted; deleted != nil {
			clear(cells[c.searchKeys(deleted.Start):c.searchKeys(deleted.End)])
		}
		read := &Read{Span: Span{Call: delivery.ReceivedAt, Return: delivery.ReceivedAt}, Reader: subscription.Name}
		for pointIndex, timestamp := range delivery.Points.Times {
			index := c.searchKeys(timestamp)
			if index == len(c.keys) || c.keys[index].time != timestamp {
				c.addViolation(KindPhantom, "%v returned time %d, which was never written", read, timestamp)
				continue
			}
			k := &c.keys[index]
			cells[index] = makeCell(delivery.Points.Values[pointIndex])
			if !c.checkOrigin(read, k, cells[index]) || k.isOverwritten() {
				continue
			}
			if isDelivered[index] {
				c.report.RedeliveredPointCount++
			} else {
				c.report.DeliveredPointCount++
				c.checkDeliveryStall(history, k.mutations[0].write, read, maxStall)
			}
			isDelivered[index] = true
		}
	}
	result := &Read{Span: subscription.End, Reader: subscription.Name, Interval: series.AllTime}
	for index, content := range cells {
		if content.isPresent {
			result.Points.Times = append(result.Points.Times, c.keys[index].time)
			result.Points.Values = append(result.Points.Values, math.Float64frombits(content.bits))
		}
	}
	c.reads = append(c.reads, result)
}

func (c *streamChecker) checkDeliveryStall(history *History, write *Write, delivery *Read, maxStall time.Duration) {
	if !write.isAcknowledged() {
		return
	}
	stall := history.measureStall(Span{Call: write.Return, Return: delivery.Return})
	c.report.MaxDeliveryStallMillis = max(c.report.MaxDeliveryStallMillis, stall.Milliseconds())
	if maxStall > 0 && stall > maxStall {
		c.addViolation(KindStall, "%s received %v after %v, limit is %v", delivery.Reader, write, stall, maxStall)
	}
}
