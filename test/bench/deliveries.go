package bench

import (
	"slices"

	"github.com/phasordb/phasordb/test/bench/load"
)

// DeliveryReport describes the subscriptions. Its delays end when a subscriber has all of its points of a batch.
type DeliveryReport struct {
	DeliveryP50Ms         float64 `json:"delivery_p50_ms"`
	DeliveryP99Ms         float64 `json:"delivery_p99_ms"`
	MaxDeliveryStallMs    float64 `json:"max_delivery_stall_ms"`
	DeliveryFromSendP99Ms float64 `json:"delivery_from_send_p99_ms"`
	DeliveredPoints       int64   `json:"delivered_points"`
	RepeatedPoints        int64   `json:"repeated_points"`
}

func newDeliveryReport(results load.Results) *DeliveryReport {
	var afterAck, afterSend distribution
	for _, delay := range results.DeliveryDelays {
		afterAck = append(afterAck, float32(toMilliseconds(delay.AfterAck)))
		afterSend = append(afterSend, float32(toMilliseconds(delay.AfterSend)))
	}
	slices.Sort(afterAck)
	slices.Sort(afterSend)
	return &DeliveryReport{
		DeliveryP50Ms: afterAck.getQuantile(0.5), DeliveryP99Ms: afterAck.getQuantile(0.99),
		MaxDeliveryStallMs: afterAck.getQuantile(1), DeliveryFromSendP99Ms: afterSend.getQuantile(0.99),
		DeliveredPoints: results.DeliveredPoints, RepeatedPoints: results.RepeatedPoints,
	}
}
