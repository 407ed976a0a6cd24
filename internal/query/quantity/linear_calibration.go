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

// FindPrimaryRatio returns the factor from the values of stream to the primary side of its transformer, or 0 if that is unknown.
func FindPrimaryRatio(stream series.Stream) float64 {
	if stated := parseSide(stream); stated.isSecondary {
		return stated.ratio
	}
	return 1
}
