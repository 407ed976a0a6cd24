package quantity

import (
	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/series"
)

// FindLinearCalibration returns the factors for which multiplier·X + offset is the calibrated value of stream.
// That sum can exceed half a turn for an angle. A rectangular part with an angle offset has no such factors.
func FindLinearCalibration(stream series.Stream) (multiplier, offset float64, _ error) {
	calibration, err := parseCalibration(stream)
	if err != nil || calibration.angleOffset == 0 {
		return calibration.scale, calibration.offset, err
	}
	fullTurn := angle.FindFullTurn(stream.Tags["unit"])
	if fullTurn == 0 {
		return 0, 0, invalidf("the tag angle_offset of stream %q is no multiplier or offset; "+
			"export its calibrated values as a quantity, or select another format", stream.Name)
	}
	return 1, -calibration.angleOffset * fullTurn / angle.RadiansPerTurn, nil
}
