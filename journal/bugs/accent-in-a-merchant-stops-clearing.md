# One merchant named `CAFÉ` stopped a whole clearing file

Severity: operating. Status: fixed on 2027-01-10.

**How it showed.** A script's file had that name in one row, and nothing was posted. A name of over 15 characters did the same.

**Cause.** The column was held to the limits of field 42, although it moves no money.

**Fix.** Such a merchant is left out, as the ISO 8583 listener does, and one warning counts the rows. Sending it as the merchant's name was considered, but the archive has no column for that.

**Test.** `files/one_accent_in_a_merchant_stops_the_clearing_file.py`.

**Cost.** The settlement query takes such a row's merchant from its purchase's messages, or else has none.
