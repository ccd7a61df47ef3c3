package compare

import (
	"bytes"
	"fmt"
	"image/color"
	"math"
	"slices"

	"github.com/google/renameio/v2"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"
)

const (
	panelWidth  = 5.5 * vg.Inch
	panelHeight = 3.8 * vg.Inch
	panelMargin = 0.15 * vg.Inch
	plotDPI     = 144
	// A second whose p99 is a failed read is drawn at maxPlottedMilliseconds.
	minPlottedMilliseconds = 0.1
	maxPlottedMilliseconds = 10_000
)

var systemColors = map[string]color.Color{Peer: color.RGBA{R: 213, G: 94, A: 255}, Bellstore: color.RGBA{G: 114, B: 178, A: 255}}

// savePlot writes a PNG file with one panel per popularity and one line per run.
func (r *Report) savePlot(path string, popularities []string) error {
	image := vgimg.NewWith(vgimg.UseWH(panelWidth*vg.Length(len(popularities)), panelHeight), vgimg.UseDPI(plotDPI))
	tiles := draw.Tiles{Rows: 1, Cols: len(popularities), PadX: 2 * panelMargin, PadLeft: panelMargin, PadRight: panelMargin, PadTop: panelMargin, PadBottom: panelMargin}
	for column, popularity := range popularities {
		panel, err := r.buildPanel(popularity)
		if err != nil {
			return err
		}
		panel.Draw(tiles.At(draw.New(image), column, 0))
	}
	var encoded bytes.Buffer
	if _, err := (vgimg.PngCanvas{Canvas: image}).WriteTo(&encoded); err != nil {
		return err
	}
	return renameio.WriteFile(path, encoded.Bytes(), 0o644)
}

func (r *Report) buildPanel(popularity string) (*plot.Plot, error) {
	panel := plot.New()
	panel.Title.Text = fmt.Sprintf("Bad day, %s reads, one line per run", popularity)
	panel.X.Label.Text = fmt.Sprintf("Seconds since %d of %d servers were killed and %.0f%% of shards began to move", r.ServerCount/serversPerFailure, r.ServerCount, 100*moveFraction)
	panel.X.Label.TextStyle.Font.Size = 10
	panel.Y.Label.Text = "Read p99 in ms (top edge: failed)"
	// The axis is linear in log10, because plot.LogScale reserves a large margin for the axis label.
	var ticks plot.ConstantTicks
	for value := minPlottedMilliseconds; value <= maxPlottedMilliseconds; value *= 10 {
		ticks = append(ticks, plot.Tick{Value: math.Log10(value), Label: fmt.Sprint(value)})
	}
	panel.Y.Tick.Marker = ticks
	panel.Y.Min, panel.Y.Max = ticks[0].Value, ticks[len(ticks)-1].Value
	panel.Legend.Padding = vg.Points(3)
	panel.Add(plotter.NewGrid())
	for _, run := range r.Runs {
		index := slices.IndexFunc(run.BadDays, func(day BadDay) bool { return day.Measure == measureBadDay && day.Popularity == popularity })
		if index < 0 {
			continue
		}
		var points plotter.XYs
		for _, second := range run.BadDays[index].Seconds {
			milliseconds := min(max(second.P99Milliseconds, minPlottedMilliseconds), maxPlottedMilliseconds)
			points = append(points, plotter.XY{X: float64(second.StartSecond) + 0.5 - faultOffset.Seconds(), Y: math.Log10(float64(milliseconds))})
		}
		line, err := plotter.NewLine(points)
		if err != nil {
			return nil, err
		}
		line.Color, line.Width = systemColors[run.System], vg.Points(1.5)
		panel.Add(line)
		if run.Repeat == 1 {
			panel.Legend.Add(r.getDisplayName(run.System), line)
		}
	}
	return panel, nil
}
