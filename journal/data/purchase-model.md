# The output of the model of purchases

[purchases.md](../decisions/purchases.md) has the commands. The searches:

    one purchase: 804 stories, 804 finished, 11345480 states, 211069878 steps, 0 wrong
    one refund: 676 stories, 453 finished, 2471458 states, 41045252 steps, 0 wrong
    a poor account: 676 stories, 610 finished, 3531568 states, 59196889 steps, 0 wrong
    fees: 24 stories, 24 finished, 21297 states, 236276 steps, 0 wrong
    copies in another currency: 248 stories, 248 finished, 5971262 states, 130198219 steps, 0 wrong
    plain requests: 16 stories, 16 finished, 20568 states, 266728 steps, 0 wrong
    two purchases: 2542 stories, 2542 finished, 5442423 states, 81508242 steps, 0 wrong
    a purchase and a refund: 892 stories, 458 finished, 525214 states, 6448934 steps, 0 wrong
    one ID for two purchases: 2542 stories, 1389 finished, 3511527 states, 50375606 steps, 0 wrong

The first breach without each rule, after the steps that lead to it:

    without Planted(IgnoreContent):
        row, row => every row has come, and the difference is not listed
    without Planted(MessagesOutrankRow):
        0220, row => every row has come, and the difference is not listed
    without Planted(RequestOutranksAdvice):
        0200 offered 20, 0220 declined => each payment's last word has come, and the books differ
    without Planted(PostLargestPresentment):
        place_hold offered 60, capture, capture, row, row => a person is needed for no reason
    without Planted(OverlookCaptures):
        place_hold offered 60, capture, row => every row has come, and the difference is not listed
    without Planted(ForgetTheEnd):
        0100 offered 30, row, hold's partial 0420 => every advice has come, and the hold differs
    without Planted(HoldOutlivesItsWeek):
        0100 offered 30, (WindowEnds), (IdIsForgotten), (HoldExpires), hold's partial 0420 with 5 archived changes => a hold has grown after its expiry
    without Planted(ApproveOvertakenRequest):
        0200's 0420, 0200 offered 20 => a request was approved after its reversal
    without Planted(DecideWithoutRecord):
        0100 offered 0, (WindowEnds), (IdIsForgotten), 0100 offered 30 => a repeat did not get the first answer
    without Planted(StaleCopyInHold):
        0100 offered 30, hold's partial 0420, hold's partial 0420 => a repeat did not get the first answer
    without Planted(IgnoreMarks):
        (WindowEnds), (IdIsForgotten), (ArchiveIsRead(0)), 0100 offered 30 with 3 archived changes, (HoldDropsItsCopy), 0120 declined with 3 archived changes => more counts against the daily cap than the purchases cost
    without Planted(NoMarkForOldId):
        (WindowEnds), (IdIsForgotten), (HoldExpires), (ArchiveIsRead(0)), 0100 offered 30 with 3 archived changes, 0100 offered 30 with 3 archived changes => a repeat did not get the first answer
    without Planted(TrustAnyArchive):
        (WindowEnds), (IdIsForgotten), (HoldExpires), (ArchiveIsRead(0)), 0100 offered 30 with 3 archived changes, (MarksAreForgotten), 0100 offered 30 with 3 archived changes => a repeat did not get the first answer
    without StepNumbers:
        0100 offered 30, hold's partial 0420 => every advice has come, and the hold differs
    without RowSharingItsStep:
        0220, row => a payment is posted twice, or for an amount that nobody named
    without KeepingEarlyReversals:
        0420, 0100 offered 30 => a request was approved after its reversal
    without RefusingGaps:
        0100 offered 0, (WindowEnds), (IdIsForgotten), (HoldExpires), (ArchiveIsRead(0)), (MarksAreForgotten), (ArchiveIsRead(4)), 0100 offered 30 with 0 archived changes => a repeat did not get the first answer
